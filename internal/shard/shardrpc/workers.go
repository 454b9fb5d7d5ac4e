package shardrpc

import "sync"

// readTask is a request whose handler may block.
type readTask struct {
	request Request
	handler func(Request) error
}

// workerPool runs tasks on a fixed set of goroutines. Unlike a new goroutine, a
// worker already has the deep stack that a read of the index needs.
type workerPool struct {
	mutex    sync.RWMutex // Excludes submitTask while tasks is closed.
	isClosed bool
	tasks    chan readTask
	workers  sync.WaitGroup
}

func newWorkerPool(workerCount, queueSize int) *workerPool {
	pool := &workerPool{tasks: make(chan readTask, queueSize)}
	for range workerCount {
		pool.workers.Go(func() {
			for task := range pool.tasks {
				if err := task.handler(task.request); err != nil {
					task.request.ReplyError(err)
				}
			}
		})
	}
	return pool
}

// submitTask queues task, unless the queue is full or the pool is closed.
func (p *workerPool) submitTask(task readTask) bool {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	if p.isClosed {
		return false
	}
	select {
	case p.tasks <- task:
		return true
	default:
		return false
	}
}

func (p *workerPool) close() {
	p.mutex.Lock()
	if !p.isClosed {
		p.isClosed = true
		close(p.tasks)
	}
	p.mutex.Unlock()
	p.workers.Wait()
}
