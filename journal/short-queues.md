# Short queues on narrow links
