package s3

import "io"

// download is the streamed body of a response. It outlives its request, and reports the bytes sent once it is closed.
type download struct {
	body         io.ReadCloser
	sentBytes    int64
	reportResult func(sentBytes int64) // Nil if the response does not use the stream.
}

func (d *download) Read(buffer []byte) (int, error) {
	count, err := d.body.Read(buffer)
	d.sentBytes += int64(count)
	return count, err
}

// WriteTo implements io.WriterTo, so that a body that does is not copied.
func (d *download) WriteTo(target io.Writer) (int64, error) {
	count, err := io.Copy(target, d.body)
	d.sentBytes += count
	return count, err
}

func (d *download) Close() error {
	if d.reportResult != nil {
		d.reportResult(d.sentBytes)
		d.reportResult = nil
	}
	return d.body.Close()
}
