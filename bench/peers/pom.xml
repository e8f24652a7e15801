<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <!-- Only lists the peers' jars. The sources in src/ are run as they are, by ./compare. -->
  <modelVersion>4.0.0</modelVersion>
  <groupId>com.tallyhook.almanac</groupId>
  <artifactId>almanac-peers</artifactId>
  <version>0.1.0</version>
  <packaging>pom</packaging>

  <dependencies>
    <dependency><groupId>org.rocksdb</groupId><artifactId>rocksdbjni</artifactId><version>11.8.1</version><classifier>linux64</classifier></dependency>
    <dependency><groupId>org.postgresql</groupId><artifactId>postgresql</artifactId><version>42.7.15</version></dependency>
    <dependency><groupId>com.netflix.hollow</groupId><artifactId>hollow</artifactId><version>7.14.23</version></dependency>
  </dependencies>
</project>
