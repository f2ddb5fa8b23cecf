cmake_minimum_required(VERSION 3.25)
project(chainwitness VERSION 0.1.0 LANGUAGES CXX)

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1")
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})
add_compile_options(-march=x86-64-v2 -maes -mpclmul)
add_link_options(-fuse-ld=mold LINKER:--as-needed)

find_package(Boost 1.81 REQUIRED)
find_package(OpenSSL REQUIRED)
find_package(Protobuf REQUIRED)
find_package(spdlog REQUIRED)
find_package(GTest REQUIRED)
find_package(ZLIB REQUIRED)
find_package(tomlplusplus REQUIRED)

file(GLOB proto_files CONFIGURE_DEPENDS proto/*.proto)
protobuf_generate_cpp(proto_sources proto_headers ${proto_files})
add_library(cw_proto STATIC ${proto_sources})
target_include_directories(cw_proto SYSTEM PUBLIC ${CMAKE_BINARY_DIR})
target_link_libraries(cw_proto PUBLIC protobuf::libprotobuf)

# GCC 12 reports false overlaps inside std::string (GCC bug 105329), hence -Wno-restrict.
add_compile_options(-Wall -Wextra -Werror -Wno-missing-field-initializers -Wno-restrict)

# One library a folder. A folder's headers are visible only to the libraries that link it.
function(cw_library name folder)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${folder}/*.cc ${folder}/*.h)
  list(FILTER sources EXCLUDE REGEX "/main\\.cc$")
  add_library(cw_${name} STATIC ${sources})
  set_target_properties(cw_${name} PROPERTIES LINKER_LANGUAGE CXX)
  file(MAKE_DIRECTORY ${CMAKE_BINARY_DIR}/include/${name})
  file(CREATE_LINK ${CMAKE_SOURCE_DIR}/${folder} ${CMAKE_BINARY_DIR}/include/${name}/${name} SYMBOLIC)
  target_include_directories(cw_${name} PUBLIC ${CMAKE_BINARY_DIR}/include/${name})
  target_link_libraries(cw_${name} PUBLIC ${ARGN})
endfunction()

cw_library(base src/base cw_proto Boost::headers spdlog::spdlog sodium jemalloc)
cw_library(packet src/packet cw_base IPSec_MB)
cw_library(timing src/timing cw_packet)
cw_library(tap src/tap cw_timing)
cw_library(verify src/verify cw_tap)
cw_library(raft src/raft cw_base)
cw_library(ledger src/ledger cw_raft)
cw_library(control src/control cw_raft)
cw_library(io src/io cw_packet cw_raft OpenSSL::SSL rocksdb pcap ZLIB::ZLIB prometheus-cpp-core
           tomlplusplus::tomlplusplus)
cw_library(node src/node cw_verify cw_ledger cw_control cw_io)
cw_library(cli src/cli cw_node)
set_source_files_properties(src/cli/commands.cc PROPERTIES COMPILE_DEFINITIONS CW_VERSION="${PROJECT_VERSION}")
cw_library(lab lab cw_cli)
set_source_files_properties(lab/faults/alert_watch.cc PROPERTIES
                            COMPILE_DEFINITIONS CW_ALERT_RULES="${CMAKE_SOURCE_DIR}/packaging/alerts.yml")

# The lab's models stand apart, so that a test which needs no more does not wait for the whole lab to build.
get_target_property(lab_sources cw_lab SOURCES)
set(model_sources ${lab_sources})
list(FILTER model_sources INCLUDE REGEX "/lab/(check|path|rig|sim|traffic)/[^/]*$")
list(REMOVE_ITEM lab_sources ${model_sources})
set_target_properties(cw_lab PROPERTIES SOURCES "${lab_sources}")
add_library(cw_models STATIC ${model_sources})
target_include_directories(cw_models PUBLIC ${CMAKE_BINARY_DIR}/include/lab)
target_link_libraries(cw_models PUBLIC cw_cli)
target_link_libraries(cw_lab PUBLIC cw_models)

add_executable(chainwitness src/cli/main.cc)
target_link_libraries(chainwitness cw_cli)
add_executable(chainwitness-lab lab/main.cc)
target_link_libraries(chainwitness-lab cw_lab)

add_subdirectory(packaging)
add_subdirectory(web)

enable_testing()
add_subdirectory(tests)
