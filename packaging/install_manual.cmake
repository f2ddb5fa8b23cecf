# Installs the manual. The journal stays in the repository, so a link into it becomes its text and the file's path.
cmake_path(GET CMAKE_CURRENT_LIST_DIR PARENT_PATH root)
set(manual ${CMAKE_INSTALL_PREFIX}/share/doc/chainwitness)
file(INSTALL ${root}/README.md ${root}/CHANGELOG.md ${root}/docs DESTINATION ${manual})

file(GLOB_RECURSE pages $ENV{DESTDIR}${manual}/*.md)
foreach(page ${pages})
  file(READ ${page} text)
  string(REGEX REPLACE "\\[journal/[^]]*\\]\\((\\.\\./)*(journal/[^)]*)\\)" "The source's `\\2`" text "${text}")
  string(REGEX REPLACE "\\[([^][]*)\\]\\((\\.\\./)*(journal/[^)#]*)[^)]*\\)" "\\1 (`\\3` in the source)" text "${text}")
  file(WRITE ${page} "${text}")
endforeach()
