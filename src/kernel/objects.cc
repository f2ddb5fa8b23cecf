#include "kernel/objects.h"

#define CW_OBJECT(name, path)                                                 \
  asm(".pushsection .rodata\n.balign 8\ncw_" #name "_begin:\n.incbin \"" path \
      "\"\n"                                                                  \
      "cw_" #name "_end:\n.popsection");                                      \
  extern "C" __attribute__((visibility("hidden"))) const uint8_t cw_##name##_begin[], cw_##name##_end[];
#include "kernel_objects.inc"
#undef CW_OBJECT

namespace cw::kernel {

Bytes object_named(std::string_view name) {
#define CW_OBJECT(each, path) \
  if (name == #each) return {cw_##each##_begin, cw_##each##_end};
#include "kernel_objects.inc"
#undef CW_OBJECT
  return {};
}

}  // namespace cw::kernel
