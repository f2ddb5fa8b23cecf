#pragma once

#include "base/prefetch_objects.h"
