# Compiles the lab's own kernel program, and puts the object into the lab.
file(STRINGS compile_flags.txt flags)
set(source ${CMAKE_CURRENT_SOURCE_DIR}/belt.bpf.cc)
set(object ${CMAKE_CURRENT_BINARY_DIR}/belt.bpf.o)
add_custom_command(OUTPUT ${object} DEPENDS ${source} belt_layout.h ${CMAKE_SOURCE_DIR}/src/kernel/programs/helpers.h
                   COMMAND ${BPF_COMPILER} ${flags} -ffile-prefix-map=${CMAKE_SOURCE_DIR}=. -c ${source} -o ${object})
add_custom_target(belt_object DEPENDS ${object})
add_dependencies(cw_lab belt_object)
set_source_files_properties(../belt.cc TARGET_DIRECTORY cw_lab PROPERTIES OBJECT_DEPENDS ${object}
                            COMPILE_DEFINITIONS CW_BELT_OBJECT="${object}")
