/** Users' rate quotas: Kafka's calls that set them, and what holds clients to them. */
package io.shredlog.kafka.quotas;
