-- Each thread of HAProxy runs this file in a Lua state of its own. HAProxy 2.6.12 cannot run one request in two states.

-- The hold covers an automatic failover, and is below the 30 s after which the AWS SDK for Java gives up on a response.
local hold_timeout_seconds = 25
local poll_milliseconds = 100
-- Each released request needs a TLS handshake. Thousands at once exceed "timeout connect", which marks a healthy node down.
local release_interval_seconds = 0.002
-- A node is frozen once its health checks have timed out for this long.
local frozen_timeout_seconds = 5
-- These are "inter", "timeout check" and "fall" of haproxy.cfg.
local check_interval_milliseconds = 250
local check_timeout_seconds = 1
local check_failure_limit = 2

local node_servers = {}

-- Registers a task that one thread runs for all.
local function register_process_task(task)
    if core.thread == 1 then
        core.register_task(task)
    end
end

-- HAProxy starts with every server up, including those of the standby.
core.register_init(function()
    for name, server in pairs(core.backends["primary"].servers) do
        if name ~= "hold" then
            node_servers[name] = server
            server:check_force_down()
        end
    end
end)

-- A boolean sample is an integer, or a boolean under "tune.lua.bool-sample-conversion normal" of HAProxy 3.1.
local function is_true(sample)
    return sample == true or sample == 1
end

-- This is the ACL "has_primary" of haproxy.cfg.
local function has_primary(fetches)
    if not is_true(fetches:stopping()) then
        return fetches:nbsrv("primary_nodes") > 0
    end
    for name in pairs(node_servers) do
        if is_true(fetches:srv_is_up("primary/" .. name)) then
            return true
        end
    end
    return false
end

local function get_time_seconds()
    local now = core.now()
    return now.sec + now.usec / 1e6
end

local last_slot, thread_count = 0, nil

-- Returns at most once per release_interval_seconds in all threads together. They share no state, so they take the intervals in turn.
local function wait_for_release()
    if release_interval_seconds == 0 then
        return
    end
    thread_count = thread_count or core.get_info().Nbthread
    local now = get_time_seconds()
    local first_slot = math.max(last_slot + 1, math.ceil(now / release_interval_seconds))
    last_slot = first_slot + (core.thread - first_slot) % thread_count
    core.msleep(math.ceil((last_slot * release_interval_seconds - now) * 1000))
end

-- Holds a request until a node is primary. Sets txn.may_be_abandoned
-- if a part of the body is still in the socket, where it would hide that the client has closed it.
core.register_action("wait_for_primary", { "http-req" }, function(transaction)
    local fetches = transaction.f
    local expires_at = get_time_seconds() + hold_timeout_seconds
    while get_time_seconds() < expires_at do
        core.msleep(poll_milliseconds)
        if has_primary(fetches) then
            wait_for_release()
            if has_primary(fetches) then
                break
            end
        end
    end
    local buffered_size = fetches:req_body_len() or 0
    if buffered_size > 0 and buffered_size ~= fetches:req_hdr_val("content-length") then
        transaction:set_var("txn.may_be_abandoned", true)
    end
end)

-- Answers a request whose node has frozen or failed. The status says that it may have had an effect. For
-- the code SlowDown, the retry quota of an AWS SDK covers 100 concurrent requests. For any other error it covers 35.
core.register_action("report_unknown_outcome", { "tcp-res" }, function(transaction)
    transaction:done(transaction:reply({
        status = 504,
        headers = { ["content-type"] = { "application/xml" }, ["x-amz-retry-after"] = { "1000" }, ["connection"] = { "close" } },
        body = '<Error><Code>SlowDown</Code><Message>The node did not answer. The request may have had an effect.</Message></Error>',
    }))
end)

-- Returns the status line of a health check, or nil. A node answers it without TLS, on an HTTPS port too.
local function request_health(socket, address)
    socket:settimeout(check_timeout_seconds)
    local host, port = address:match("^(.*):(%d+)$")
    if not host or not socket:connect(host, tonumber(port)) then
        return nil
    end
    socket:settimeout(check_timeout_seconds) -- The response gets as long as the handshake.
    return socket:send("GET /_epochstore/health/primary HTTP/1.0\r\n\r\n") and socket:receive("*l")
end

local has_timed_out_by_server = {}

-- Checks one node whenever HAProxy cannot. HAProxy ends its checks in a process that a reload has replaced. It also
-- allows a check only "inter" for the TCP handshake, which is too short for a distant node.
local function run_health_checks(name, server)
    local failure_count, is_slow = 0, false
    local info = core.get_info()
    -- Checks after the last client has gone would keep a replaced process from exiting.
    while info.Stopping == 0 or info.CurrConns > 0 do
        if info.Stopping ~= 0 or is_slow or (server:get_stats().check_status or ""):find("TOUT") then
            local socket, started_at = core.tcp(), get_time_seconds()
            local has_returned, status_line = pcall(request_health, socket, server:get_addr())
            socket:close()
            local elapsed_seconds = get_time_seconds() - started_at
            status_line = has_returned and status_line or ""
            has_timed_out_by_server[name] = status_line == "" and elapsed_seconds > 0.9 * check_timeout_seconds
            failure_count = status_line:find("^HTTP/1%.%d 200") and 0 or failure_count + 1
            if status_line ~= "" then
                is_slow = elapsed_seconds * 1000 >= check_interval_milliseconds
            end
            if is_slow or info.Stopping ~= 0 then
                server:check_disable()
                if failure_count == 0 then
                    server:check_force_up()
                elseif failure_count >= check_failure_limit or (is_slow and status_line ~= "") then
                    -- After a refusal, a second slow check would outlast the 3 s in which a switchover forwards requests.
                    server:check_force_down()
                end
            else
                server:check_enable()
            end
        else
            failure_count, has_timed_out_by_server[name] = 0, nil
        end
        core.msleep(check_interval_milliseconds)
        info = core.get_info()
    end
end

register_process_task(function()
    for name, server in pairs(node_servers) do
        core.register_task(function() run_health_checks(name, server) end)
    end
end)

-- Ends the requests to a frozen node, whose kernel still answers TCP keepalives. "on-marked-down
-- shutdown-sessions" would also end those that a node completes during a restart or a switchover.
register_process_task(function()
    local timeout_seconds_by_server = {}
    while true do
        core.sleep(1)
        for name, server in pairs(core.backends["primary"].servers) do
            local has_timed_out = has_timed_out_by_server[name]
            if has_timed_out == nil then
                -- A timeout of the handshake counts only once run_health_checks has confirmed it.
                has_timed_out = (server:get_stats().check_status or ""):find("L7TOUT")
            end
            timeout_seconds_by_server[name] = has_timed_out and (timeout_seconds_by_server[name] or 0) + 1 or 0
            if timeout_seconds_by_server[name] >= frozen_timeout_seconds then
                server:shut_sess()
                core.backends["primary_nodes"].servers[name]:shut_sess()
            end
        end
    end
end)

-- The routing table. Each thread learns its own from the nodes' responses.
-- A wrong or missing entry costs one request an extra hop.
local bucket_ids, bucket_count = {}, 0
local leaders, shard_count = {}, 0

-- A Host of BUCKET.DOMAIN names a bucket. The first match counts.
local domains = { "s3.example.com", "localhost", }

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
    local limit = 2 * fetches:be_conn() // math.max(1, fetches:nbsrv()) + 16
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

core.register_action("record_route", { "http-res" }, function(transaction)
    local bucket = transaction:get_priv()
    local bucket_id, count, shard, leader = transaction.f:res_fhdr("x-epochstore-route"):match("^(%d+) (%d+) (%d+) (%w+)$")
    if not bucket or not leader then
        return
    end
    if not bucket_ids[bucket] then
        if bucket_count == 100000 then
            bucket_ids, bucket_count = {}, 0
        end
        bucket_count = bucket_count + 1
    end
    bucket_ids[bucket], shard_count = tonumber(bucket_id), tonumber(count)
    -- A node that joined after this file was generated is not a server.
    leaders[tonumber(shard)] = node_servers[leader] and leader
end)
