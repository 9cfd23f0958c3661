<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent><groupId>io.shredlog</groupId><artifactId>shredlog</artifactId><version>0.7.0-SNAPSHOT</version><relativePath>../../pom.xml</relativePath></parent>
  <artifactId>shredlog-node</artifactId>
  <description>One process: its roles wired together, and the admin server.</description>

  <dependencies>
    <dependency><groupId>io.shredlog</groupId><artifactId>shredlog-env</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.shredlog</groupId><artifactId>shredlog-env-os</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.shredlog</groupId><artifactId>shredlog-raft</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.shredlog</groupId><artifactId>shredlog-sealing</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.shredlog</groupId><artifactId>shredlog-segment-log</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.shredlog</groupId><artifactId>shredlog-cluster</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.shredlog</groupId><artifactId>shredlog-erasure-api</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.shredlog</groupId><artifactId>shredlog-grant-lease</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.shredlog</groupId><artifactId>shredlog-keeper</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.shredlog</groupId><artifactId>shredlog-key-shards</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.shredlog</groupId><artifactId>shredlog-kafka-protocol</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.shredlog</groupId><artifactId>shredlog-partitions</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.shredlog</groupId><artifactId>shredlog-transactions</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.shredlog</groupId><artifactId>shredlog-backup</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.shredlog</groupId><artifactId>shredlog-erasure-topic</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.shredlog</groupId><artifactId>shredlog-import</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.shredlog</groupId><artifactId>shredlog-key-lending</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.shredlog</groupId><artifactId>shredlog-migration</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.shredlog</groupId><artifactId>shredlog-policy-tools</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>io.shredlog</groupId><artifactId>shredlog-schema-sync</artifactId><version>${project.version}</version></dependency>
    <dependency><groupId>tools.jackson.dataformat</groupId><artifactId>jackson-dataformat-yaml</artifactId></dependency>
    <dependency><groupId>io.micrometer</groupId><artifactId>micrometer-registry-prometheus</artifactId><version>1.18.0</version></dependency>
  </dependencies>
</project>
