# ctest reads this once it knows all tests. It starts them in the order of their cost, and by itself knows none in a new
# checkout, so a long test could start last and run alone. A name that is out of date does no harm.
file(STRINGS ${CMAKE_CURRENT_LIST_DIR}/costs.txt lines REGEX "^[0-9]+ ")
foreach(line IN LISTS lines)
  string(REGEX MATCH "^([0-9]+) (.*)" line "${line}")
  set_tests_properties("${CMAKE_MATCH_2}" PROPERTIES COST ${CMAKE_MATCH_1})
endforeach()
