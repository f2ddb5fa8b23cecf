// The archive's bin/chainwitness. A program names its loader by an absolute path, so this one, which needs no
// loader and no shell, finds the archive's own and has that run the real program.

#include <sys/auxv.h>
#include <unistd.h>

#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <filesystem>
#include <vector>

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape)
  namespace fs = std::filesystem;
  constexpr int kErrorExit = 2;
  fs::path called = reinterpret_cast<const char*>(getauxval(AT_EXECFN));  // NOLINT(*-no-int-to-ptr)
  std::error_code error;
  if (!fs::exists(called, error)) called = fs::read_symlink("/proc/self/exe", error);  // As after fexecve().
  const fs::path root = fs::canonical(called, error).parent_path().parent_path();
  if (error || argc == 0) {
    std::fprintf(stderr, "error: cannot find the folder of %s\n", called.c_str());
    return kErrorExit;
  }

  // Its links are not followed, so that a reload runs whichever release they then lead to: src/os/archive.h.
  setenv("CHAINWITNESS_LAUNCHER", fs::absolute(called, error).c_str(), 1);
  // The machine's settings are for its own libraries, and may name modules to load.
  setenv("OPENSSL_CONF", "", 1);
  setenv("GNUTLS_NO_IMPLICIT_INIT", "1", 1);

  // The loader is run through a link, which gives the process its name. It splits its path at colons before
  // it fills in $ORIGIN, so the folder's name may have them.
  const fs::path loader = root / "lib/chainwitness";
  const fs::path program = root / "libexec/chainwitness";
  std::vector<const char*> words{argv[0],   "--inhibit-cache", "--library-path", "$ORIGIN/../lib",
                                 "--argv0", argv[0],           program.c_str()};
  words.insert(words.end(), argv + 1, argv + argc + 1);
  execv(loader.c_str(), const_cast<char* const*>(words.data()));
  std::fprintf(stderr, "error: cannot run %s: %s\n", loader.c_str(), std::strerror(errno));
  return kErrorExit;
}
