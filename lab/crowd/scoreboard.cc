#include "lab/crowd/scoreboard.h"

#include <boost/interprocess/file_mapping.hpp>
#include <fstream>

namespace cw::crowd {

Scoreboard::Scoreboard(const node::DataFolder& data, int chains) {
  namespace shared = boost::interprocess;
  const std::filesystem::path path = data.root / "scoreboard";
  std::ofstream(path, std::ios::app).close();
  resize_file(path, kMostParts + (chains + 1) * sizeof(Row));
  region_ = shared::mapped_region(shared::file_mapping(path.c_str(), shared::read_write), shared::read_write);
}

}  // namespace cw::crowd
