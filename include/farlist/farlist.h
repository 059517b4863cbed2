// The whole of farlist's API.
#pragma once

#include "farlist/async_client.h"
#include "farlist/client.h"
#include "farlist/huge_pages.h"
#include "farlist/log.h"
#include "farlist/task.h"
#include "farlist/types.h"
