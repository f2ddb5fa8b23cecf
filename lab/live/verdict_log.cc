#include "lab/live/verdict_log.h"

#include <fstream>
#include <set>

#include "base/text.h"
#include "base/verdict_text.h"

namespace cw::lab {
namespace {

struct VerdictLog {
  std::mutex mutex;
  std::ofstream file;
  std::set<std::string> current;

  std::string describe(const std::string& chain, const Heard& heard) {
    if (heard.what == Heard::What::kVerdict) return format_line(chain, heard.verdict, false);
    if (heard.what == Heard::What::kCurrent) return current.insert(chain).second ? chain + " is current" : "";
    return current.erase(chain) > 0 ? fmt::format("{} is behind {}", chain, heard.problem) : "";
  }
};

}  // namespace

Result<Experiment::Listener> open_verdict_log(const std::string& path) {
  if (path.empty()) return Experiment::Listener();
  const auto log = std::make_shared<VerdictLog>();
  log->file.open(path);
  if (!log->file) return fail(Code::kIo, "cannot write {}", path);
  return Experiment::Listener([log](const std::string& chain, const Heard& heard) {
    const std::scoped_lock lock(log->mutex);
    const std::string line = log->describe(chain, heard);
    if (!line.empty()) log->file << "read " << format_time(heard.read) << ": " << line << '\n';
  });
}

}  // namespace cw::lab
