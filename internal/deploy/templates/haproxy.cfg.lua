-- Holds a request until a node is primary. The timeout covers an automatic
-- failover, and is below the 60 s after which the AWS SDKs give up on a response.
local timeout_milliseconds = 30000
local poll_milliseconds = 100

core.register_action("wait_for_primary", { "http-req" }, function(transaction)
    for _ = 1, timeout_milliseconds // poll_milliseconds do
        core.msleep(poll_milliseconds)
        if transaction.f:nbsrv("primary") > 0 then
            return
        end
    end
end)

-- The routing table. Each thread learns its own from the nodes' responses, so no request takes a lock.
-- A wrong or missing entry costs one request an extra hop.
local bucket_ids, bucket_count = {}, 0
local leaders, shard_count = {}, 0

-- A Host of BUCKET.DOMAIN names a bucket. The first match counts.
local domains = { {{range .Domains}}{{printf "%q" .}}, {{end}}}

local function parse_bucket_and_key(host, path)
    for _, domain in ipairs(domains) do
        if host == domain then
            break
        elseif host:sub(-#domain - 1) == "." .. domain then
            return host:sub(1, -#domain - 2), path:sub(2)
        end
    end
    return path:match("^/([^/]*)/(.*)")
end

-- Returns the upper 64 bits of the unsigned product of hash and shard_count.
local function compute_shard(hash)
    return ((hash >> 32) * shard_count + ((hash & 0xffffffff) * shard_count >> 32)) >> 32
end

-- Other nodes share the protocol work of a leader that has a hot key or is slow.
local function is_overloaded(fetches, node)
    local limit = {{.LeaderLoadFactor}} * fetches:be_conn() // math.max(1, fetches:nbsrv()) + {{.LeaderLoadMargin}}
    return fetches:srv_conn("primary/" .. node) >= limit
end

-- Returns the name of the node that leads the request's key, or "" to let the backend choose.
core.register_fetches("find_leader", function(transaction)
    local bucket, key = parse_bucket_and_key(transaction:get_var("txn.host") or "", transaction:get_var("txn.path") or "")
    transaction:set_priv(bucket)
    local bucket_id = bucket_ids[bucket]
    local leader = bucket_id and key ~= "" and leaders[compute_shard(transaction.c:xxh3(key, bucket_id))]
    return leader and not is_overloaded(transaction.f, leader) and leader or ""
end)

-- A node that joined after this file was generated is not a server.
local is_server = { {{range .Servers}}{{.Name}} = true, {{end}}}

core.register_action("record_route", { "http-res" }, function(transaction)
    local bucket = transaction:get_priv()
    local bucket_id, count, shard, leader = transaction.f:res_fhdr("x-epochstore-route"):match("^(%d+) (%d+) (%d+) (%w+)$")
    if not bucket or not leader then
        return
    end
    if not bucket_ids[bucket] then
        if bucket_count == {{.MaxBucketCount}} then
            bucket_ids, bucket_count = {}, 0
        end
        bucket_count = bucket_count + 1
    end
    bucket_ids[bucket], shard_count = tonumber(bucket_id), tonumber(count)
    leaders[tonumber(shard)] = is_server[leader] and leader
end)
