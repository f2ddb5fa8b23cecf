include(GoogleTest)

# `make test` gives ctest two slots for each core. A test takes as many as it needs to keep its time limits. Those that take
# real time start first, and then the others by costs.txt, whose costs are all lower.
set(waiting_properties PROCESSORS 2 COST 1200)  # A bug's script mostly sleeps.
set(computing_properties PROCESSORS 2)
set(socket_properties PROCESSORS 4)
set(cluster_properties PROCESSORS 8 COST 1300)

# Two clusters that start together can choose the same free port. So each test has its own network namespace, or, for a
# user who may not make one, each cluster runs alone.
execute_process(COMMAND unshare --net true RESULT_VARIABLE no_namespaces ERROR_QUIET)
if(no_namespaces)
  list(APPEND cluster_properties RUN_SERIAL ON)
else()
  set(launcher ${CMAKE_CURRENT_SOURCE_DIR}/in_own_network.sh)
endif()

# These start real clusters.
set(cluster_folders access cli faults live setup)
# These use real sockets and clocks.
set(socket_folders gateway kernel lab net os tapd)
# These need only the lab's models.
set(model_folders captures fuzz kernel net networks os packet permit raft store verdicts)
# These are named after a library, and need the whole lab.
set(lab_folders access cli control gateway push setup tap tapd)

# The folders mirror src/, and lab/ mirrors the lab. Each that holds *_test.cc files is one program, named after the
# last part of its path: verify/verdicts is verdicts_tests. A folder named after a library links that library alone; any
# other links the lab or its models.
file(GLOB_RECURSE test_files CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} *_test.cc)
list(TRANSFORM test_files REPLACE "/[^/]*$" "" OUTPUT_VARIABLE paths)
list(REMOVE_DUPLICATES paths)
foreach(path ${paths})
  cmake_path(GET path FILENAME folder)
  file(GLOB sources CONFIGURE_DEPENDS ${path}/*.cc)
  add_executable(${folder}_tests ${sources})
  batch_by_folder(${folder}_tests)
  target_include_directories(${folder}_tests PRIVATE ${CMAKE_SOURCE_DIR})
  target_compile_definitions(${folder}_tests PRIVATE CW_SOURCE_DIR="${CMAKE_SOURCE_DIR}"
                                                     CW_BINARY_DIR="${CMAKE_BINARY_DIR}")
  if(folder IN_LIST model_folders)
    target_link_libraries(${folder}_tests cw_models)
  elseif(TARGET cw_${folder} AND NOT folder IN_LIST lab_folders)
    target_link_libraries(${folder}_tests cw_${folder})
  else()
    target_link_libraries(${folder}_tests cw_lab)
  endif()
  target_link_libraries(${folder}_tests GTest::gmock_main)
  set_target_properties(${folder}_tests PROPERTIES CROSSCOMPILING_EMULATOR "${launcher}")
  set(properties LABELS ${folder})
  if(folder IN_LIST cluster_folders)
    list(APPEND properties ${cluster_properties})
    add_dependencies(${folder}_tests chainwitness)
  elseif(folder IN_LIST socket_folders)
    list(APPEND properties ${socket_properties})
  else()
    list(APPEND properties ${computing_properties})
  endif()
  # A tagger holds nothing on a CPU that is saturated, and another test's flood would do that in any namespace. So
  # these get CPUs of their own, and the Makefile runs them in a pass by themselves.
  if(folder STREQUAL kernel)
    list(APPEND properties PROCESSOR_AFFINITY ON)
  elseif(folder IN_LIST socket_folders)
    list(APPEND properties COST 1250)
  endif()
  if(folder STREQUAL raft)  # Its spin models take minutes.
    list(APPEND properties COST 1240)
  elseif(folder MATCHES "^(verdicts|verify)$")  # A new simulation may take minutes, and costs.txt does not know it yet.
    list(APPEND properties COST 20)
  endif()
  gtest_discover_tests(${folder}_tests DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 120 PROPERTIES ${properties})
endforeach()

set_property(DIRECTORY APPEND PROPERTY TEST_INCLUDE_FILES ${CMAKE_CURRENT_SOURCE_DIR}/costs.cmake)

if(CMAKE_BUILD_TYPE STREQUAL "Fuzz")
  add_executable(fuzzer fuzz/libfuzzer/main.cc fuzz/http_requests.cc fuzz/ledger_commands.cc fuzz/lying_tap.cc
                        fuzz/outside_services.cc fuzz/targets.cc)
  target_include_directories(fuzzer PRIVATE ${CMAKE_SOURCE_DIR})
  target_link_libraries(fuzzer cw_models -fsanitize=fuzzer)
endif()

target_link_libraries(decide_tests cw_verify)  # Its stories are counted too.
add_dependencies(captures_tests chainwitness)
add_dependencies(live_tests chainwitness-lab)
add_dependencies(setup_tests chainwitness-next)

add_test(NAME AlertRules COMMAND promtool test rules ${CMAKE_CURRENT_SOURCE_DIR}/alerts_test.yml)

# A script that starts a cluster. It ends with 77 if it cannot run here.
function(cluster_script name)
  add_test(NAME ${name} COMMAND ${launcher} ${ARGN})
  set_tests_properties(${name} PROPERTIES ${cluster_properties} LABELS scripts SKIP_RETURN_CODE 77)
endfunction()

cluster_script(WitnessInNamespaces ${CMAKE_SOURCE_DIR}/lab/netns/prove.sh $<TARGET_FILE:chainwitness>)
cluster_script(KernelTapsInNamespaces ${CMAKE_SOURCE_DIR}/lab/netns/watched.sh $<TARGET_FILE:chainwitness>)
cluster_script(RealFunctionsInNamespaces ${CMAKE_SOURCE_DIR}/lab/netns/real.sh $<TARGET_FILE:chainwitness>)
cluster_script(ACrowdLosesNoVerdictUnderAnyFault
               $<TARGET_FILE:chainwitness-lab> bench crowd --servers 30 --chains 200 --seconds 2)
cluster_script(ReleasedDataOpensWhole
               /usr/bin/python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/released/check.py ${CMAKE_BINARY_DIR})
cluster_script(LedgersAreRestored
               /usr/bin/python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/setup/recovery_check.py ${CMAKE_BINARY_DIR})
cluster_script(IncidentsArePushed env CHAINWITNESS=$<TARGET_FILE:chainwitness>
               ${CMAKE_CURRENT_SOURCE_DIR}/bugs/expect.sh Fixed ${CMAKE_CURRENT_SOURCE_DIR}/push/push_check.py)
cluster_script(KeysKeepToTheirScopes env CHAINWITNESS=$<TARGET_FILE:chainwitness>
               ${CMAKE_CURRENT_SOURCE_DIR}/bugs/expect.sh Fixed ${CMAKE_CURRENT_SOURCE_DIR}/gateway/keys_check.py)
cluster_script(AServerJoinsWithAToken env CHAINWITNESS=$<TARGET_FILE:chainwitness>
               ${CMAKE_CURRENT_SOURCE_DIR}/bugs/expect.sh Fixed ${CMAKE_CURRENT_SOURCE_DIR}/setup/join_check.py)
cluster_script(TheArchiveRunsFromAnEmptyRoot env CHAINWITNESS=$<TARGET_FILE:chainwitness>
               ${CMAKE_CURRENT_SOURCE_DIR}/bugs/expect.sh Fixed ${CMAKE_CURRENT_SOURCE_DIR}/package/archive_check.py)

file(GLOB scenarios CONFIGURE_DEPENDS pilot/scenarios/*.sh)
foreach(script ${scenarios})
  cmake_path(GET script STEM stem)
  cluster_script(Pilot_${stem} ${script} $<TARGET_FILE:chainwitness>)
endforeach()

# See bugs/README.md.
add_executable(pump bugs/core/pump.cc)
set_target_properties(pump PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})
file(GLOB bug_scripts CONFIGURE_DEPENDS bugs/*/*.py)
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${bug_scripts})
foreach(script ${bug_scripts})
  cmake_path(GET script STEM stem)
  file(STRINGS ${script} marks REGEX "^# (Open|Fixed): ")
  file(STRINGS ${script} cores REGEX "^# Needs: (own )?cores")
  foreach(mark ${marks})
    string(REGEX MATCHALL "[^#: ]+" flags ${mark})
    list(POP_FRONT flags state id)
    string(JOIN "" name ${state}_${id}_${stem} ${flags})
    cluster_script(${name} ${CMAKE_CURRENT_SOURCE_DIR}/bugs/expect.sh ${state} ${script} ${flags})
    set_tests_properties(${name} PROPERTIES LABELS bugs ENVIRONMENT
      "CHAINWITNESS=${CMAKE_BINARY_DIR}/chainwitness;CHAINWITNESS_LAB=${CMAKE_BINARY_DIR}/chainwitness-lab")
    if(NOT cores)
      set_tests_properties(${name} PROPERTIES ${waiting_properties})
    elseif(cores MATCHES own)  # It runs in the kernel's pass.
      set_tests_properties(${name} PROPERTIES LABELS bugs_apart PROCESSORS 4 PROCESSOR_AFFINITY ON)
    endif()
  endforeach()
endforeach()
