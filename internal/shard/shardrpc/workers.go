package shardrpc

import (
	"sync"
	"sync/atomic"
)

// readTask is a request whose handler may block.
type readTask struct {
	request Request
	handler func(Request) error
}

func (t readTask) run() {
	if err := t.handler(t.request); err != nil {
		t.request.ReplyError(err)
	}
}

// maxInlineTasks bounds the callers that a stalled disk can keep from following a change of leader.
const maxInlineTasks = 4

// workerPool runs tasks on a fixed set of goroutines. Unlike a new goroutine, a
// worker already has the deep stack that a read of the index needs.
type workerPool struct {
	mutex           sync.RWMutex // Excludes submitTask while tasks is closed.
	isClosed        bool
	tasks           chan readTask
	workers         sync.WaitGroup
	inlineTaskCount atomic.Int32
}

func newWorkerPool(workerCount, queueSize int) *workerPool {
	pool := &workerPool{tasks: make(chan readTask, queueSize)}
	for range workerCount {
		pool.workers.Go(func() {
			for task := range pool.tasks {
				task.run()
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

// tryRunInline runs task on the caller's goroutine, which saves two wake-ups, and reports whether it did.
func (p *workerPool) tryRunInline(task readTask) bool {
	defer p.inlineTaskCount.Add(-1)
	if p.inlineTaskCount.Add(1) > maxInlineTasks || !p.addWorker() {
		return false
	}
	defer p.workers.Done()
	task.run()
	return true
}

// addWorker makes close wait for the caller, unless the pool is closed.
func (p *workerPool) addWorker() bool {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	if !p.isClosed {
		p.workers.Add(1)
	}
	return !p.isClosed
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
