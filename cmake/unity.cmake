# Most of a small file's compile time goes to the headers that its neighbours include too. So a unity build compiles a
# folder's files in batches, and private names must be unique within a folder. The `lint` preset compiles each file alone.
set(CMAKE_UNITY_BUILD_BATCH_SIZE 8 CACHE STRING "Files compiled together")

function(batch_by_folder target)
  set_target_properties(${target} PROPERTIES UNITY_BUILD_MODE GROUP)
  get_target_property(sources ${target} SOURCES)
  list(FILTER sources INCLUDE REGEX "\\.cc$")
  foreach(source ${sources})
    cmake_path(GET source PARENT_PATH folder)
    cmake_path(GET folder FILENAME folder)
    math(EXPR batch "(${files_in_${folder}} + 0) / ${CMAKE_UNITY_BUILD_BATCH_SIZE}")
    math(EXPR files_in_${folder} "${files_in_${folder}} + 1")
    set_source_files_properties(${source} PROPERTIES UNITY_GROUP ${folder}_${batch})
  endforeach()
endfunction()
