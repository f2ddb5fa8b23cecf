#include "setup/incarnation_files.h"

#include <google/protobuf/text_format.h>

#include "control/incarnation.h"
#include "os/files.h"
#include "setup/founding.h"
#include "setup/setup.h"

namespace cw::node {
namespace {

namespace fs = std::filesystem;

using Text = google::protobuf::TextFormat;

std::vector<fs::path> files_in(const fs::path& folder) {
  std::error_code absent;
  return {fs::directory_iterator(folder, absent), fs::directory_iterator()};
}

Status replace(const fs::path& fresh, const DataFolder& data, const fs::path& aside) {
  const fs::path target = data.root / fresh.filename();
  if (exists(target)) {
    if (Status made = io::make_folders(aside); !made) return made;
    fs::rename(target, aside / fresh.filename());
  }
  fs::rename(fresh, target);
  return {};
}

}  // namespace

std::string read_cluster_name(const DataFolder& data) {
  const auto name = io::read_trimmed(data.cluster());
  return name && *name != control::cluster_name({}) ? *name : "";
}

Result<pb::Restore> read_last_restore(const DataFolder& data) {
  const auto text = io::read_file(data.incarnation());
  pb::Restore restore;
  if (!text) return text.error().code == Code::kNotFound ? Result<pb::Restore>(restore) : text.error();
  if (Text::ParseFromString(*text, &restore) && restore.stamp() != 0) return restore;
  return fail(Code::kInvalid, "{} is damaged", data.incarnation().string());
}

Status write_last_restore(const DataFolder& data, const pb::Restore& restore) {
  std::string text;
  Text::PrintToString(restore, &text);
  return io::write_file(data.incarnation(), text);
}

// The record of the restore names the folder for the former files, so it moves last.
Status finish_restore(const DataFolder& data) {
  const DataFolder fresh{data.restored()};
  const auto restore = read_last_restore(fresh);
  if (!restore) return restore.error();
  if (restore->stamp() != 0) {
    const fs::path aside = data.before(restore->stamp());
    for (const fs::path& state : files_in(fresh.state(""))) {
      if (!is_directory(state)) continue;
      if (Status made = io::make_folders(data.state(state.filename())); !made) return made;
      for (const fs::path& file : files_in(state))
        fs::rename(file, data.state(state.filename()) / file.filename());
    }
    fs::remove_all(fresh.state(""));
    for (const fs::path& file : files_in(fresh.root)) {
      if (Status moved = file == fresh.incarnation() ? Status() : replace(file, data, aside); !moved)
        return moved;
    }
    fs::remove(data.unfinished());
    Status status = sync_disk(data.root);
    if (status) status = replace(fresh.incarnation(), data, aside);
    if (status) status = sync_disk(data.root);
    if (!status) return status;
  }
  fs::remove_all(fresh.root);
  return {};
}

}  // namespace cw::node
