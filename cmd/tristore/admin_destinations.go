package main

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/tristore/tristore/internal/admin/adminapi"
	"github.com/tristore/tristore/internal/destination"
)

func newDestinationsCommand(flags *adminFlags) *cobra.Command {
	list := adminAction[adminapi.DestinationList]{
		fetch: fetchEndpoint(adminapi.ListDestinations),
		print: func(output io.Writer, list adminapi.DestinationList) {
			rows := newTable(output, "NAME", "OWNER", "ENDPOINT")
			for _, listed := range list.Destinations {
				rows.addRow(listed.Name, listed.Owner, describeEndpoint(listed))
			}
			rows.flush()
		},
	}.attach(flags, &cobra.Command{Use: "list", Short: "List the destinations"})
	remove := adminAction[adminapi.Empty]{
		fetch: func(ctx context.Context, client *adminapi.Client, arguments []string) (adminapi.Empty, error) {
			return adminapi.RemoveDestination.Call(ctx, client, adminapi.DestinationRequest{Name: arguments[0]})
		},
		print: func(output io.Writer, _ adminapi.Empty) { fmt.Fprintln(output, "The destination is removed.") },
	}.attach(flags, &cobra.Command{Use: "remove NAME", Short: "Remove a destination; the jobs that use it wait, and report an error", Args: cobra.ExactArgs(1)})
	return newCommandGroup("destinations", "Manage the endpoints of notifications and of replication", list, newAddDestinationCommand(flags), remove)
}

func newAddDestinationCommand(flags *adminFlags) *cobra.Command {
	var request adminapi.Destination
	var deletionDelay time.Duration
	var kafka adminapi.KafkaTopic
	command := &cobra.Command{
		Use: "add NAME", Short: "Add a webhook, a Kafka topic or an S3 endpoint, which a bucket's configuration names as the last component of an ARN", Args: cobra.ExactArgs(1),
		Example: "  tristore admin destinations add thumbnails --webhook https://worker.example.com/events\n" +
			"  tristore admin destinations add uploads --kafka kafka1:9092,kafka2:9092 --topic uploads\n" +
			"  tristore admin destinations add backup --s3 https://s3.example.com --access-key KEY --secret-key SECRET",
	}
	options := command.Flags()
	options.StringVar(&request.Owner, "owner", "", "the `owner` of the buckets that may use it (default: that of the command's key)")
	options.StringVar(&request.WebhookURL, "webhook", "", "the `URL` that receives notifications")
	options.StringSliceVar(&kafka.Brokers, "kafka", nil, "the `brokers` of a Kafka cluster that receives notifications, as HOST:PORT,...")
	options.StringVar(&kafka.Topic, "topic", "", "the Kafka `topic`, which must exist")
	options.BoolVar(&kafka.UsesTLS, "kafka-tls", false, "connect to the brokers with TLS")
	options.StringVar(&kafka.SASLMechanism, "kafka-sasl", "", "the SASL `mechanism`: plain, scram-sha-256 or scram-sha-512")
	options.StringVar(&kafka.User, "kafka-user", "", "the SASL `user`, whose password is --secret-key")
	options.StringVar(&request.S3URL, "s3", "", "the `URL` of an S3 endpoint that receives copies")
	options.StringVar(&request.Region, "region", "", "the `region` of the S3 endpoint (default us-east-1)")
	options.StringVar(&request.AccessKey, "access-key", "", "the access `key` of the S3 endpoint")
	options.StringVar(&request.Secret, "secret-key", "", "the `secret` key of the S3 endpoint, the Kafka password, or the signing secret of a webhook, which is otherwise generated ($TRISTORE_DESTINATION_SECRET)")
	options.DurationVar(&deletionDelay, "deletion-delay", destination.DefaultDeletionDelay, "the time between a deletion and its replication")
	options.BoolVar(&request.ReplicatesVersionDeletions, "replicate-version-deletions", false, "also replicate the permanent deletion of versions; needs the admin certificate")
	options.BoolVar(&request.Replace, "replace", false, "replace the destination if it exists, for example to change its credentials")
	return adminAction[adminapi.Destination]{
		fetch: func(ctx context.Context, client *adminapi.Client, arguments []string) (adminapi.Destination, error) {
			request.Name = arguments[0]
			request.Secret = cmp.Or(request.Secret, os.Getenv("TRISTORE_DESTINATION_SECRET"))
			if slices.ContainsFunc([]string{"kafka", "topic", "kafka-tls", "kafka-sasl", "kafka-user"}, options.Changed) {
				request.Kafka = &kafka
			}
			if options.Changed("deletion-delay") {
				request.DeletionDelaySeconds = new(deletionDelay.Seconds())
			}
			return adminapi.AddDestination.Call(ctx, client, request)
		},
		print: printDestination,
	}.attach(flags, command)
}

func printDestination(output io.Writer, added adminapi.Destination) {
	fields := newTable(output)
	fields.addField("Destination", "%s", added.Name)
	fields.addField("Owner", "%s", added.Owner)
	fields.addField("Endpoint", "%s", describeEndpoint(added))
	if added.Secret != "" {
		fields.addField("Signing secret", "%s (shown only now)", added.Secret)
	}
	fields.flush()
}

func describeEndpoint(described adminapi.Destination) string {
	if kafka := described.Kafka; kafka != nil {
		return fmt.Sprintf("Kafka topic %s at %s", kafka.Topic, strings.Join(kafka.Brokers, ","))
	}
	if described.S3URL == "" {
		return "webhook " + described.WebhookURL
	}
	text := fmt.Sprintf("S3 %s in %s, deletion delay %s", described.S3URL, described.Region, formatSeconds(*described.DeletionDelaySeconds))
	if described.ReplicatesVersionDeletions {
		text += ", with permanent deletions"
	}
	return text
}
