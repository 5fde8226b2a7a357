package overhead

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/sts"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/notification"
	"github.com/tristore/tristore/test/harness"
	"github.com/tristore/tristore/test/harness/poll"
)

const (
	notificationConfiguration = `<NotificationConfiguration><QueueConfiguration><Queue>arn:aws:sqs:::measure</Queue>
<Event>s3:ObjectCreated:*</Event></QueueConfiguration></NotificationConfiguration>`
	sessionPolicy = `{"Version":"2012-10-17","Statement":[
{"Effect":"Allow","Action":["s3:GetObject","s3:PutObject","s3:DeleteObject","s3:AbortMultipartUpload"],"Resource":"arn:aws:s3:::photos/????/??/??/*"},
{"Effect":"Allow","Action":"s3:ListBucket","Resource":"arn:aws:s3:::photos"}]}`
	activationTimeout = time.Minute
)

// features has the function that enables each value of -feature. "none" shows the error of the method.
var features = map[string]func(context.Context, *subject) error{
	"none":       func(context.Context, *subject) error { return nil },
	"encryption": enableEncryption,
	"session":    startSession,
	"webhook":    enableWebhook,
}

func enableEncryption(ctx context.Context, s *subject) error {
	return harness.RunWithConnection(ctx, s.Config, func(connection harness.Connection) error {
		if connection.Control.GetActiveMasterKey() != nil {
			return errors.New("a master key is active, expected a cluster that stores clear text")
		}
		if _, err := s.Config.GenerateMasterKey(nil); err != nil {
			return err
		}
		return poll.Retry(activationTimeout, 100*time.Millisecond, func() error {
			if _, err := connection.Control.RefreshMap(ctx); err != nil || connection.Control.GetActiveMasterKey() != nil {
				return err
			}
			return errors.New("the master key is not active")
		})
	})
}

func startSession(ctx context.Context, s *subject) error {
	client := sts.New(sts.Options{Region: s.Region, BaseEndpoint: &s.Endpoints[0],
		Credentials: aws.CredentialsProviderFunc(func(context.Context) (aws.Credentials, error) {
			return aws.Credentials{AccessKeyID: s.AccessKey, SecretAccessKey: s.SecretKey}, nil
		})})
	output, err := client.GetFederationToken(ctx, &sts.GetFederationTokenInput{Name: aws.String("measure"), Policy: aws.String(sessionPolicy)})
	if err != nil {
		return err
	}
	issued := output.Credentials
	s.credentials = &aws.Credentials{AccessKeyID: *issued.AccessKeyId, SecretAccessKey: *issued.SecretAccessKey, SessionToken: *issued.SessionToken}
	return nil
}

func enableWebhook(ctx context.Context, s *subject) error {
	s.webhook = &receiver{latencies: map[string]time.Duration{}}
	server := httptest.NewServer(s.webhook)
	context.AfterFunc(ctx, server.Close)
	if _, err := adminapi.AddDestination.Call(ctx, s.NewAdminClient(), adminapi.Destination{Name: "measure", WebhookURL: server.URL}); err != nil {
		return err
	}
	return s.ConfigureBucket(ctx, http.MethodPut, "notification", notificationConfiguration)
}

// receiver records the time from each object's modification time, which precedes its commit, to its first delivery.
type receiver struct {
	mutex     sync.Mutex
	latencies map[string]time.Duration // By key and sequencer.
}

func (r *receiver) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	var message notification.Message
	if err := json.NewDecoder(request.Body).Decode(&message); err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, record := range message.Records {
		identity := record.S3.Object.Key + record.S3.Object.Sequencer
		if eventTime, err := time.Parse(time.RFC3339, record.EventTime); err == nil && r.latencies[identity] == 0 {
			r.latencies[identity] = time.Since(eventTime)
		}
	}
}

// takeLatencies returns those since its last call, in ascending order.
func (r *receiver) takeLatencies() (latencies []time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, latency := range r.latencies {
		latencies = append(latencies, latency.Round(time.Millisecond))
	}
	clear(r.latencies)
	slices.Sort(latencies)
	return latencies
}

// checkDelivery logs the latencies since the last call of takeLatencies.
func (r *receiver) checkDelivery(putCount int) error {
	latencies := r.takeLatencies()
	if len(latencies) < max(putCount, 1) {
		return fmt.Errorf("the webhook has %d events, expected at least %d", len(latencies), putCount)
	}
	log.Printf("delivery of %d events: p50 %v, p99 %v, maximum %v", len(latencies), latencies[len(latencies)/2], latencies[len(latencies)*99/100], latencies[len(latencies)-1])
	return nil
}
