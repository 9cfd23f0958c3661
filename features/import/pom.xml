<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>io.shredlog</groupId><artifactId>shredlog</artifactId><version>0.7.0-SNAPSHOT</version><relativePath>../../pom.xml</relativePath></parent>
  <artifactId>shredlog-import</artifactId>
  <description>Follows a topic of another Kafka cluster until it is promoted.</description>

  <dependencies>
    <dependency><groupId>io.shredlog</groupId><artifactId>shredlog-env</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.shredlog</groupId><artifactId>shredlog-records</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.shredlog</groupId><artifactId>shredlog-sealing</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.shredlog</groupId><artifactId>shredlog-cluster</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.shredlog</groupId><artifactId>shredlog-schemas</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.shredlog</groupId><artifactId>shredlog-keeper</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.shredlog</groupId><artifactId>shredlog-kafka-protocol</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.shredlog</groupId><artifactId>shredlog-key-shards</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.shredlog</groupId><artifactId>shredlog-partitions</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.shredlog</groupId><artifactId>shredlog-migration</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.shredlog</groupId><artifactId>shredlog-policy-tools</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.shredlog</groupId><artifactId>shredlog-env-sim</artifactId><version>${project.version}</version><scope>test</scope></dependency>
    <dependency><groupId>io.shredlog</groupId><artifactId>shredlog-cluster</artifactId><version>${project.version}</version><type>test-jar</type><scope>test</scope></dependency>
  </dependencies>
</project>
