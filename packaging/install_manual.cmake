# Installs the manual. The journal and the source stay behind, so a link into them becomes its text and the file's path.
cmake_path(GET CMAKE_CURRENT_LIST_DIR PARENT_PATH root)
set(manual ${CMAKE_INSTALL_PREFIX}/share/doc/chainwitness)
file(INSTALL ${root}/README.md ${root}/CHANGELOG.md ${root}/docs DESTINATION ${manual})
file(INSTALL ${root}/packaging/earlier-upgrades.md DESTINATION ${manual}/packaging)

file(GLOB_RECURSE pages $ENV{DESTDIR}${manual}/*.md)
foreach(page ${pages})
  file(READ ${page} text)
  string(REGEX REPLACE "\\[journal/[^]]*\\]\\((\\.\\./)*(journal/[^)]*)\\)" "The source's `\\2`" text "${text}")
  string(REGEX REPLACE "\\[([Tt]he source)\\]\\((\\.\\./)*([^)#]*)[^)]*\\)" "\\1's `\\3`" text "${text}")
  string(REGEX REPLACE "\\[([^][]*)\\]\\((\\.\\./)*((journal|src|lab)/[^)#]*)[^)]*\\)" "\\1 (`\\3` in the source)" text "${text}")
  file(WRITE ${page} "${text}")
endforeach()
