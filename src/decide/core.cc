#include "decide/core.h"
