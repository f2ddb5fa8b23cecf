#include "lab/live/namespace.h"

#include <fcntl.h>
#include <sched.h>
#include <unistd.h>

#include <fstream>
#include <future>

#include "base/text.h"
#include "os/files.h"
#include "os/temp_folder.h"

namespace cw::lab {
namespace {

io::Descriptor threads_namespace() {
  return io::Descriptor(open("/proc/thread-self/ns/net", O_RDONLY | O_CLOEXEC));
}

Result<io::Descriptor> enter_new_namespace() {
  if (unshare(CLONE_NEWNET) != 0)
    return fail(Code::kIo, "cannot make a network namespace: {}", std::generic_category().message(errno));
  for (const auto& [name, value] :
       {std::pair("ip_forward", 1), std::pair("conf/all/accept_local", 1), std::pair("conf/all/rp_filter", 0),
        std::pair("conf/default/rp_filter", 0)}) {
    if (!(std::ofstream(fmt::format("/proc/sys/net/ipv4/{}", name)) << value << std::flush))
      return fail(Code::kIo, "cannot set {} in a new network namespace", name);
  }
  std::ofstream("/proc/sys/net/ipv6/conf/default/disable_ipv6")
      << 1;  // A kernel without IPv6 has no such file.
  if (Status up = run_batch("ip", "link set lo up\n"); !up) return up.error();
  return threads_namespace();
}

}  // namespace

Namespace::Visit::Visit(const Namespace& visited) : before_(threads_namespace()) {
  // To go on outside would be to change the machine's own network.
  if (setns(visited.fd_.get(), CLONE_NEWNET) != 0) std::abort();
}

Namespace::Visit::~Visit() { setns(before_.get(), CLONE_NEWNET); }

Result<Namespace> Namespace::make() {
  Result<io::Descriptor> fd = std::async(std::launch::async, enter_new_namespace).get();
  if (!fd) return fd.error();
  return Namespace(std::move(*fd));
}

std::string Namespace::path() const { return fmt::format("/proc/{}/fd/{}", getpid(), fd_.get()); }

Status run_batch(const std::string& program, const std::string& commands) {
  const io::TempFolder folder;
  if (Status written = io::write_file(folder.path() / "in", commands, io::Sync::kNo); !written)
    return written;
  const std::string line = fmt::format("PATH=$PATH:/usr/sbin {0} -batch - <'{1}/in' >'{1}/out' 2>&1", program,
                                       folder.path().string());
  if (std::system(line.c_str()) == 0) return {};  // NOLINT(cert-env33-c, concurrency-mt-unsafe)
  const Result<std::string> output = io::read_trimmed(folder.path() / "out");
  return fail(Code::kIo, "`{}` could not set up the lab's network: {}", program, output ? *output : "");
}

}  // namespace cw::lab
