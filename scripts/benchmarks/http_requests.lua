-- The requests of http_api.py. Arguments: the request's name and the number of events.
local value = string.rep("x", 100)
local event_count, create_request

local function draw_section()
  return ('"table":"seat","partitionKey":"event-%d/section-%d"'):format(
    math.random(0, event_count - 1), math.random(0, 99))
end

local function draw_seat()
  return ('{%s,"sortKey":"row-%02d/seat-%02d"}'):format(
    draw_section(), math.random(0, 19), math.random(0, 24))
end

local function draw_key(key_count)
  return ('{"table":"http-benchmark","partitionKey":"%.0f"}'):format(math.random() * key_count)
end

local function format_put(key)
  return ('{"key":%s,"value":"%s"}'):format(key, value)
end

local request_factories = {
  read = function() return "read", ('{"keys":[%s]}'):format(draw_seat()) end,
  scan = function() return "scan", ('{%s,"limit":100}'):format(draw_section()) end,
  commit = function() return "commit", ('{"puts":[%s]}'):format(format_put(draw_key(1e5))) end,
  hold = function()
    return "commit", ('{"puts":[{"key":%s,"value":"%s","timeToLiveMillis":1000}]}'):format(draw_key(2 ^ 52), value)
  end,
  -- A purchase limit for one of ten million customers.
  limit = function()
    return "commit", ('{"additions":[{"key":%s,"delta":1,"maximum":100}]}'):format(draw_key(1e7))
  end,
  -- A condition, two puts and an idempotency key.
  booking = function()
    local hold = draw_key(2 ^ 52)
    return "commit",
      ('{"conditions":[{"key":%s,"version":"0"}],"puts":[%s,%s],"idempotencyKey":"%.0f"}'):format(
        hold, format_put(hold), format_put(draw_key(1e5)), math.random() * 2 ^ 52)
  end,
}

function setup(thread)
  thread_count = (thread_count or 0) + 1
  thread:set("seed", os.time() * 100 + thread_count)
end

function init(arguments)
  math.randomseed(seed)
  create_request = assert(request_factories[arguments[1]], "unknown request=" .. arguments[1])
  event_count = tonumber(arguments[2])
end

function request()
  local path, body = create_request()
  return wrk.format("POST", "/v1/" .. path, { ["Content-Type"] = "application/json" }, body)
end

function done(summary, latency)
  local errors = summary.errors
  print(("%.0f %.2f %.2f %d"):format(
    summary.requests / summary.duration * 1e6, latency:percentile(50) / 1000,
    latency:percentile(99) / 1000,
    errors.connect + errors.read + errors.write + errors.status + errors.timeout))
end
