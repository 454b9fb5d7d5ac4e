-- The hold covers an automatic failover, and is below the 60 s after which the AWS SDKs give up on a response.
local hold_timeout_milliseconds = 30000
local poll_milliseconds = 100
-- A node is frozen once its health checks have timed out for this long.
local frozen_timeout_seconds = 5

-- HAProxy starts with every server up, including those of the standby.
core.register_init(function()
    for name, server in pairs(core.backends["primary"].servers) do
        if name ~= "hold" then
            server:check_force_down()
        end
    end
end)

-- Holds a request until a node is primary or a reload replaces this process. Sets txn.may_be_abandoned
-- if a part of the body is still in the socket, where it would hide that the client has closed it.
core.register_action("wait_for_primary", { "http-req" }, function(transaction)
    local fetches = transaction.f
    for _ = 1, hold_timeout_milliseconds // poll_milliseconds do
        core.msleep(poll_milliseconds)
        if fetches:nbsrv("primary_nodes") > 0 or fetches:stopping() == 1 then
            break
        end
    end
    local buffered_size = fetches:req_body_len() or 0
    if buffered_size > 0 and buffered_size ~= fetches:req_hdr_val("content-length") then
        transaction:set_var("txn.may_be_abandoned", true)
    end
end)

-- Ends the requests to a frozen node, whose kernel still answers TCP keepalives. "on-marked-down
-- shutdown-sessions" would also end those that a node completes during a restart or a switchover.
core.register_task(function()
    local timeout_seconds_by_server = {}
    while true do
        core.sleep(1)
        for name, server in pairs(core.backends["primary"].servers) do
            local has_timed_out = (server:get_stats().check_status or ""):find("TOUT")
            timeout_seconds_by_server[name] = has_timed_out and (timeout_seconds_by_server[name] or 0) + 1 or 0
            if timeout_seconds_by_server[name] >= frozen_timeout_seconds then
                server:shut_sess()
                core.backends["primary_nodes"].servers[name]:shut_sess()
            end
        end
    end
end)
