# Puts the page and the API's description into the program, for src/gateway/tenant/web_page.cc.
file(GLOB files CONFIGURE_DEPENDS *.html *.css *.js *.svg ../docs/openapi.json ../docs/verdict.schema.json)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${files})
foreach(file ${files})
  cmake_path(GET file FILENAME name)
  file(READ ${file} text)
  string(APPEND entries "{\"${name}\", R\"embedded(${text})embedded\"},\n")
endforeach()
file(CONFIGURE OUTPUT ${CMAKE_BINARY_DIR}/web_files.inc CONTENT "@entries@" @ONLY)
